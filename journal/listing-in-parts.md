# Listing in concurrent parts

## Problem

A recursive listing was a chain of queries of 1 MiB each. No entry was usable before the first MiB had arrived, and the next
query was sent only after the caller had consumed the last entry of the previous one.
