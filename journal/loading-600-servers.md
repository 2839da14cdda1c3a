# Loading the archive on 600 servers

A model did this work.

## The question

Can eight publishers load 2 million files into 600 servers with 150 voters in 15 minutes, beside 20,000 small reads a second, and where does the servers' CPU time go?
One host cannot answer it: the mesh needs 300 cores, and [the cost of a file grows with the servers](small-files-on-many-servers.md) for reasons that 96 servers did not separate.
The smallest cluster that answers it has 150 machines with 2 vCPUs and four servers each, and 8 clients with 4 vCPUs. The first run loads fewer files, and takes profiles.
