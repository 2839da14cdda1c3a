package placement

import "math"

// Domains of [hashSlot].
const (
	operatorDomain    = 1
	serverDomain      = 2
	uncoveredDomain   = 3
	regionOrderDomain = 4
)

// hashSlot applies the SplitMix64 output function to domain<<56 | shard<<24 | index. The
// inputs are not attacker-chosen, so the hash needs to be uniform but not cryptographic.
func hashSlot(domain uint64, shard uint32, index int) uint64 {
	state := (domain<<56 | uint64(shard)<<24 | uint64(index)) * 0x9e3779b97f4a7c15
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return state ^ state>>31
}

// sampleUniform maps [hashSlot] to the open interval from 0 to 1.
func sampleUniform(domain uint64, shard uint32, index int) float64 {
	return float64(int64(hashSlot(domain, shard, index)>>11|1)) / (1 << 53)
}

// sampleExponential returns -ln(uniform) within 0.0002. If each candidate divides its sample by
// its weight, the probability of having the lowest result is proportional to the weight.
//
// [math.Log] differs between platforms, so this sums a series. Here and in the rest of the package,
// a float64 conversion around a product forbids a fused multiply-add, which rounds differently.
func sampleExponential(uniform float64) float64 {
	mantissa, exponent := math.Frexp(uniform)
	z := (1 - mantissa) / (1 + mantissa)
	square := z * z
	series := 2 + float64(square*(2.0/3+float64(square*(2.0/5))))
	return float64(z*series) + float64(float64(-exponent)*math.Ln2)
}
