# Sharing failures between readers

A model did this work, and the tests.
