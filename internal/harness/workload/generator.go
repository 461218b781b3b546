package workload

import (
	"math"
	"math/rand/v2"
	"strconv"
)

const (
	// StandardHotPayeeRate is the Specification.HotPayeeRate of the standard payment.
	StandardHotPayeeRate = 100
	// HotAccount receives every payment of PatternHotAccount, and makes those of PatternHotPayer.
	HotAccount = 0

	maxAmount = 100
)

// Pattern selects how payers and payees are chosen.
type Pattern string

const (
	// PatternZipf is the standard workload. The payer is uniform. The payee of a
	// cross-partition payment is Zipf-distributed over all accounts outside the
	// payer's partition, and any other payee over the payer's partition.
	PatternZipf Pattern = "zipf"
	// PatternUniform is PatternZipf with uniform payees, so no node is busier than another.
	PatternUniform Pattern = "uniform"
	// PatternHotAccount credits HotAccount from uniform payers in the other
	// partitions.
	PatternHotAccount Pattern = "hot-account"
	// PatternHotPayer pays uniform payees in the other partitions from HotAccount.
	PatternHotPayer Pattern = "hot-payer"
	// PatternDisjoint is free of conflicts: consecutive payments share no account
	// until half as many payments as accounts have been generated.
	PatternDisjoint Pattern = "disjoint"
)

// Specification determines all payments of a stream.
type Specification struct {
	// StreamID seeds the stream and is part of its ledger keys. It is unique
	// among the streams of a layout.
	StreamID uint64  `json:"stream_id"`
	Pattern  Pattern `json:"pattern"`
	// CrossPartitionFraction, from 0 to 1, is the share of payments whose payee
	// is in another partition. A layout with one partition has no such payment.
	CrossPartitionFraction float64 `json:"cross_partition_fraction"`
	LedgerBytes            int     `json:"ledger_bytes"`
	// HotPayeeRate is the number of payments per second above which a payee is
	// credited with an atomic add instead of being read. 0 means the standard rate.
	HotPayeeRate float64 `json:"hot_payee_rate"`
}

// NewSpecification returns a specification with a random StreamID and the
// standard ledger size.
func NewSpecification(pattern Pattern, crossPartitionFraction float64) Specification {
	return Specification{
		StreamID:               rand.Uint64(),
		Pattern:                pattern,
		CrossPartitionFraction: crossPartitionFraction,
		LedgerBytes:            LedgerBytes,
	}
}

// Payment moves Amount from the account Payer to the different account Payee.
type Payment struct {
	Sequence     uint64
	Payer, Payee int
	Amount       int64
}

type generator struct {
	Specification
	layout                Layout
	globalZipf, localZipf zipf
}

func newGenerator(layout Layout, specification Specification) *generator {
	if len(layout.Prefixes) == 1 {
		specification.CrossPartitionFraction = 0
	}
	return &generator{
		Specification: specification,
		layout:        layout,
		globalZipf:    newZipf(layout.GetAccountCount()),
		localZipf:     newZipf(layout.AccountsPerPartition),
	}
}

func (g *generator) generatePayment(sequence uint64) Payment {
	random := rand.New(newSource(g.StreamID, sequence))
	payment := Payment{Sequence: sequence, Amount: 1 + random.Int64N(maxAmount)}
	switch g.Pattern {
	case PatternHotAccount:
		payment.Payer, payment.Payee = g.drawHotAccountPeer(random), HotAccount
	case PatternHotPayer:
		payment.Payer, payment.Payee = HotAccount, g.drawHotAccountPeer(random)
	case PatternDisjoint:
		payment.Payer, payment.Payee = g.selectDisjointAccounts(int(sequence))
	default:
		payment.Payer = random.IntN(g.layout.GetAccountCount())
		payment.Payee = g.drawPayee(random, payment.Payer)
	}
	return payment
}

func (g *generator) drawPayee(random *rand.Rand, payer int) int {
	partition := g.layout.GetPartition(payer)
	isCrossPartition := random.Float64() < g.CrossPartitionFraction
	drawRank := func(distribution zipf, rankCount int) int {
		if g.Pattern == PatternUniform {
			return random.IntN(rankCount)
		}
		return distribution.drawRank(random)
	}
	for {
		if isCrossPartition {
			if payee := drawRank(g.globalZipf, g.layout.GetAccountCount()); g.layout.GetPartition(payee) != partition {
				return payee
			}
		} else if payee := g.layout.getAccount(partition, drawRank(g.localZipf, g.layout.AccountsPerPartition)); payee != payer {
			return payee
		}
	}
}

func (g *generator) drawHotAccountPeer(random *rand.Rand) int {
	for {
		account := random.IntN(g.layout.GetAccountCount())
		isElsewhere := g.layout.GetPartition(account) != g.layout.GetPartition(HotAccount)
		if isElsewhere || (len(g.layout.Prefixes) == 1 && account != HotAccount) {
			return account
		}
	}
}

// selectDisjointAccounts divides the payments into rounds of one payment per
// partition. A round's payers share an even slot and its payees the next slot.
// A cross-partition round rotates the payees, which keeps them distinct.
func (g *generator) selectDisjointAccounts(sequence int) (payer, payee int) {
	partitionCount := len(g.layout.Prefixes)
	round, partition := sequence/partitionCount, sequence%partitionCount
	rotation := 0
	if math.Floor(float64(round+1)*g.CrossPartitionFraction) > math.Floor(float64(round)*g.CrossPartitionFraction) {
		rotation = 1 + round%(partitionCount-1)
	}
	slot := 2 * (round % (g.layout.AccountsPerPartition / 2))
	return g.layout.getAccount(partition, slot), g.layout.getAccount((partition+rotation)%partitionCount, slot+1)
}

// getPayeeShare returns the approximate fraction of payments that payee receives.
func (g *generator) getPayeeShare(payee int) float64 {
	switch g.Pattern {
	case PatternHotAccount:
		return 1
	case PatternDisjoint, PatternUniform, PatternHotPayer:
		return 0
	default:
		localShare := g.localZipf.getProbability(g.layout.getSlot(payee)) / float64(len(g.layout.Prefixes))
		return g.CrossPartitionFraction*g.globalZipf.getProbability(payee) + (1-g.CrossPartitionFraction)*localShare
	}
}

// formatLedgerRow returns the row that the payment inserts. Its key begins with
// the payer's account key, and its value is "PAYEE AMOUNT padding".
func (g *generator) formatLedgerRow(payment Payment) Row {
	value := append(strconv.AppendInt(make([]byte, 0, g.LedgerBytes), int64(payment.Payee), 10), ' ')
	value = append(strconv.AppendInt(value, payment.Amount, 10), ' ')
	return Row{
		Key:   ledgerID{g.StreamID, payment.Sequence}.appendTo(g.layout.FormatAccountKey(payment.Payer)),
		Value: appendPadding(value, g.LedgerBytes, g.StreamID+payment.Sequence),
	}
}
