package signing

import "github.com/auditable-mirror-mesh/mirrormesh/client/identity"

// These types are defined in a public package, because the client library exposes them.
type (
	// Hash is a 256-bit digest.
	Hash = identity.Hash
	// PublicKey is an Ed25519 public key.
	PublicKey = identity.PublicKey
	// PrivateKey is an Ed25519 private key.
	PrivateKey = identity.PrivateKey
	// Signature is an Ed25519 signature.
	Signature = identity.Signature
)

// Their constructors.
var (
	ParseHash       = identity.ParseHash
	ParsePublicKey  = identity.ParsePublicKey
	ParsePrivateKey = identity.ParsePrivateKey
	GenerateKey     = identity.GenerateKey
	NewKeyFromSeed  = identity.NewKeyFromSeed
)
