# Review of the finished product
