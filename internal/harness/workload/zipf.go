package workload

import (
	"math"
	"math/rand/v2"
)

// zipfExponent is the customary skew of key-value benchmarks. The generator in
// math/rand requires an exponent above 1.
const zipfExponent = 0.99

// zipf draws ranks in [0, rankCount) with probability proportional to
// (rank+1)^-zipfExponent, by rejection-inversion, in constant time and memory.
type zipf struct {
	rankCount int
	// The integral of the weight is sampled uniformly in [lowerBound, upperBound).
	lowerBound, upperBound float64
	totalWeight            float64
}

func newZipf(rankCount int) zipf {
	// Beyond this many terms the integral equals the sum to within 1e-7.
	const maxExactTermCount = 1000
	z := zipf{
		rankCount:  rankCount,
		lowerBound: integrateWeight(1.5) - getWeight(1),
		upperBound: integrateWeight(float64(rankCount) + 0.5),
	}
	exactTermCount := min(rankCount, maxExactTermCount)
	z.totalWeight = z.upperBound - integrateWeight(float64(exactTermCount)+0.5)
	for term := range exactTermCount {
		z.totalWeight += getWeight(float64(term + 1))
	}
	return z
}

func getWeight(x float64) float64 { return math.Pow(x, -zipfExponent) }

func integrateWeight(x float64) float64 { return math.Pow(x, 1-zipfExponent) / (1 - zipfExponent) }

func (z zipf) drawRank(random *rand.Rand) int {
	for {
		integral := z.lowerBound + random.Float64()*(z.upperBound-z.lowerBound)
		x := math.Round(math.Pow(integral*(1-zipfExponent), 1/(1-zipfExponent)))
		x = min(max(x, 1), float64(z.rankCount))
		if integral >= integrateWeight(x+0.5)-getWeight(x) {
			return int(x) - 1
		}
	}
}

func (z zipf) getProbability(rank int) float64 { return getWeight(float64(rank+1)) / z.totalWeight }

// newSource returns a generator whose output is uncorrelated between
// consecutive values of index.
func newSource(seed, index uint64) *rand.PCG {
	return rand.NewPCG(rand.NewPCG(seed, index).Uint64(), index)
}
