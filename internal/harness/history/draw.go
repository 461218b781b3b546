package history

import (
	"math/rand/v2"
	"time"
)

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawChance returns true once in count calls.
func (w *worker) drawChance(count int) bool { return w.random.IntN(count) == 0 }

// drawThinkTime favors short times, since a thinking transaction blocks others.
func (w *worker) drawThinkTime() time.Duration {
	fraction := w.random.Float64()
	return time.Duration(fraction * fraction * fraction * float64(w.config.ThinkTime))
}

func (w *worker) drawPrefix() string { return drawElement(w.random, w.config.Prefixes) }

func (w *worker) drawGroup() string { return formatGroup(w.drawPrefix(), w.random.IntN(groupCount)) }

func (w *worker) drawRegister() string {
	return formatRegister(w.drawGroup(), w.random.IntN(registersPerGroup))
}

func (w *worker) drawSlot(group string, workerIndex int) string {
	return formatSlot(group, workerIndex, w.random.IntN(slotsPerWorker))
}

func (w *worker) drawAnySlot(group string) string {
	return w.drawSlot(group, w.random.IntN(w.config.WorkerCount))
}

func (w *worker) drawTicket() string {
	prefix := w.drawPrefix()
	return formatTicket(prefix, w.allocateIndex(w.ticketCounts, prefix)/attemptsPerTicket)
}

func (w *worker) getCounterNumber(prefix string) int {
	return w.getAllocatedCount(w.addCounts, prefix) / addsPerCounter
}

func (w *worker) drawKey() string {
	switch prefix := w.drawPrefix(); w.random.IntN(8) {
	case 0, 1:
		return formatCounter(prefix, w.getCounterNumber(prefix))
	case 2, 3:
		return w.drawAnySlot(w.drawGroup())
	case 4:
		return formatBulkRow(prefix, w.random.IntN(w.config.WorkerCount), w.random.IntN(bulkRowCount))
	default:
		return w.drawRegister()
	}
}

// drawRange returns a range whose key count does not grow with the history.
func (w *worker) drawRange() (start, end string) {
	prefix, group := w.drawPrefix(), w.drawGroup()
	switch w.random.IntN(10) {
	case 0:
		return prefix + "a/", prefix + "b/"
	case 1:
		workerIndex := w.random.IntN(w.config.WorkerCount)
		return formatBulkRow(prefix, workerIndex, 0), formatBulkRow(prefix, workerIndex+1, 0)
	case 2:
		number := w.getCounterNumber(prefix)
		return formatCounter(prefix, max(0, number-1)), formatCounter(prefix, number+2)
	case 3:
		number := w.getAllocatedCount(w.ticketCounts, prefix) / attemptsPerTicket
		return formatTicket(prefix, number), formatTicket(prefix, number+2)
	case 4, 5:
		return group, group + rangeEnd
	default:
		first, second := w.drawAnySlot(group), w.drawAnySlot(group)
		return min(first, second), max(first, second)
	}
}

func (w *worker) drawRowLimit() int {
	if w.drawChance(5) {
		return 1 + w.random.IntN(3)
	}
	return noRowLimit
}
