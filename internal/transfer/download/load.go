package download

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// LoadHeader carries the Load of the server that answers.
const LoadHeader = "Mirrormesh-Load"

// RemainderHeader carries the bytes that readers may still take this month, from a server with a monthly cap.
const RemainderHeader = "Mirrormesh-Remainder"

// Load is a server's unauthenticated report on its link.
type Load struct {
	// Wait is the predicted time that the response spends behind others.
	Wait time.Duration
	// FreeBytesPerSecond is the recently unused part of the link rate: at least 1, or 0 if unknown.
	FreeBytesPerSecond int64
}

// String returns the value of LoadHeader.
func (l Load) String() string {
	text := strconv.AppendInt(make([]byte, 0, 32), l.Wait.Microseconds(), 10)
	return string(strconv.AppendInt(append(text, ','), l.FreeBytesPerSecond, 10))
}

// ParseLoad parses the value of LoadHeader. A missing or malformed one gives the zero Load.
func ParseLoad(text string) Load {
	waitText, rateText, _ := strings.Cut(text, ",")
	microseconds, waitError := strconv.ParseUint(waitText, 10, 53)
	rate, rateError := strconv.ParseUint(rateText, 10, 63)
	if waitError != nil || rateError != nil {
		return Load{}
	}
	return Load{Wait: time.Duration(microseconds) * time.Microsecond, FreeBytesPerSecond: int64(rate)}
}

// AppendMaxWait appends the parameter wait=MS, without a separator: the longest predicted wait
// that the reader prefers to a refusal.
func AppendMaxWait(target []byte, maxWait time.Duration) []byte {
	return strconv.AppendInt(append(target, "wait="...), max(maxWait.Milliseconds(), 1), 10)
}

// ParseMaxWait returns the wait parameter of a query string, at least 1 ms, or 0 if there is no valid one.
func ParseMaxWait(rawQuery string) time.Duration {
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		text, ok := strings.CutPrefix(parameter, "wait=")
		if !ok {
			continue
		}
		if milliseconds, err := strconv.ParseUint(text, 10, 64); err == nil {
			return time.Duration(min(max(milliseconds, 1), math.MaxInt32)) * time.Millisecond
		}
	}
	return 0
}
