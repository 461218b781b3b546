package workload

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

func newTestLayout(partitionCount, accountCount int) Layout {
	prefixes := make([][]byte, partitionCount)
	for index := range prefixes {
		prefixes[index] = fmt.Appendf(nil, "p%03d/", index)
	}
	return NewLayout(prefixes, accountCount)
}

func newTestSpecification(pattern Pattern, crossPartitionFraction float64) Specification {
	return Specification{StreamID: 7, Pattern: pattern, CrossPartitionFraction: crossPartitionFraction, LedgerBytes: LedgerBytes}
}

func checkRatio(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s = %g, expected %g within %g%%", name, actual, expected, 100*tolerance)
	}
}

func TestZipfMatchesExactDistribution(t *testing.T) {
	const sampleCount = 300_000
	for _, rankCount := range []int{2, 10, 50_000} {
		totalWeight := 0.0
		for rank := range rankCount {
			totalWeight += math.Pow(float64(rank+1), -0.99)
		}
		distribution, random := newZipf(rankCount), rand.New(rand.NewPCG(1, 2))
		counts := make([]float64, rankCount)
		for range sampleCount {
			counts[distribution.drawRank(random)]++
		}
		for rank := range min(rankCount, 10) {
			expected := math.Pow(float64(rank+1), -0.99) / totalWeight
			name := fmt.Sprintf("rank %d of %d", rank, rankCount)
			checkRatio(t, "probability of "+name, distribution.getProbability(rank), expected, 1e-6)
			checkRatio(t, "frequency of "+name, counts[rank]/sampleCount, expected, 0.06)
		}
	}
}

func TestZipfPatternDistribution(t *testing.T) {
	const sampleCount = 200_000
	layout := newTestLayout(16, 16_000)
	for _, fraction := range []float64{0, 0.2, 1} {
		generator := newGenerator(layout, newTestSpecification(PatternZipf, fraction))
		var crossPartitionCount, firstPartitionPayerCount, topPayeeCount float64
		for sequence := range uint64(sampleCount) {
			payment := generator.generatePayment(sequence)
			if payment.Payer == payment.Payee {
				t.Fatalf("payment %+v has the same payer and payee", payment)
			}
			if layout.GetPartition(payment.Payer) != layout.GetPartition(payment.Payee) {
				crossPartitionCount++
			}
			if layout.GetPartition(payment.Payer) == 0 {
				firstPartitionPayerCount++
			}
			if payment.Payee == 0 {
				topPayeeCount++
			}
		}
		checkRatio(t, "cross-partition fraction", crossPartitionCount/sampleCount, fraction, 0.02)
		checkRatio(t, "share of payers in partition 0", firstPartitionPayerCount/sampleCount, 1.0/16, 0.03)
		checkRatio(t, "share of payee 0", topPayeeCount/sampleCount, generator.getPayeeShare(0), 0.1)
	}
}

func TestPatternsSupportSmallestLayout(t *testing.T) {
	for _, pattern := range []Pattern{PatternZipf, PatternHotAccount, PatternDisjoint} {
		payment := newGenerator(newTestLayout(1, 1), newTestSpecification(pattern, 1)).generatePayment(3)
		if payment.Payer+payment.Payee != 1 {
			t.Errorf("pattern %s generated %+v, expected accounts 0 and 1", pattern, payment)
		}
	}
}

func TestDisjointPatternSharesNoAccount(t *testing.T) {
	const paymentCount = 500
	layout := newTestLayout(5, 2*paymentCount)
	generator := newGenerator(layout, newTestSpecification(PatternDisjoint, 0.2))
	accounts, crossPartitionCount := map[int]bool{}, 0
	for sequence := range uint64(paymentCount) {
		payment := generator.generatePayment(sequence)
		accounts[payment.Payer], accounts[payment.Payee] = true, true
		if layout.GetPartition(payment.Payer) != layout.GetPartition(payment.Payee) {
			crossPartitionCount++
		}
	}
	if len(accounts) != 2*paymentCount || crossPartitionCount != paymentCount/5 {
		t.Errorf("%d payments use %d accounts and %d cross partitions, expected %d and %d",
			paymentCount, len(accounts), crossPartitionCount, 2*paymentCount, paymentCount/5)
	}
}

func TestHotAccountPatternCreditsFromOtherPartitions(t *testing.T) {
	layout := newTestLayout(4, 100)
	stream := NewStream(layout, newTestSpecification(PatternHotAccount, 1))
	for range 100 {
		request := stream.IssueRequest(1000)
		if request.Payee != HotAccount || !request.IsHotPayee || layout.GetPartition(request.Payer) == 0 {
			t.Fatalf("payment %+v with IsHotPayee %t, expected an add to account 0 from another partition", request.Payment, request.IsHotPayee)
		}
	}
}

func TestIssueRequestSelectsHotPayeesByRate(t *testing.T) {
	for rate, isTopPayeeHot := range map[float64]bool{500: false, 50_000: true} {
		stream := NewStream(newTestLayout(4, 10_000), newTestSpecification(PatternZipf, 0.2))
		for range 2000 {
			request := stream.IssueRequest(rate)
			if (request.Payee == 0 && request.IsHotPayee != isTopPayeeHot) || (request.Payee > 1000 && request.IsHotPayee) {
				t.Fatalf("at rate %g, payee %d has IsHotPayee %t", rate, request.Payee, request.IsHotPayee)
			}
		}
	}
}

func TestRowFormats(t *testing.T) {
	request := NewStream(newTestLayout(4, 100), newTestSpecification(PatternZipf, 0.2)).IssueRequest(0)
	if !bytes.HasPrefix(request.Ledger.Key, request.PayerKey) || len(request.Ledger.Value) != LedgerBytes {
		t.Errorf("ledger row %q, expected key prefix %q and %d value bytes", request.Ledger, request.PayerKey, LedgerBytes)
	}
	value, err := AdjustBalance(FormatAccountValue(3, InitialBalance), -1)
	if expected := FormatAccountValue(3, InitialBalance-1); err != nil || !bytes.Equal(value, expected) || len(value) != AccountBytes {
		t.Errorf("AdjustBalance = %q, %v, expected %q with %d bytes", value, err, expected, AccountBytes)
	}
	for _, value := range []string{"", "text", "0 padding"} {
		if _, err := AdjustBalance([]byte(value), -1); err == nil {
			t.Errorf("AdjustBalance(%q, -1) succeeded, expected an error", value)
		}
	}
}
