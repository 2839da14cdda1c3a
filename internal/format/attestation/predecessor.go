package attestation

// MaxPredecessorCount bounds the earlier attestations of one server that a client is given with its latest.
const MaxPredecessorCount = 7
