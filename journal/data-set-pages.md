# Data set pages
