package auditor

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// Limits on the challenges that a server answers. A challenge costs one token, plus one for each sample.
const (
	// An operator may ask for operatorBurstFactor recovery audits in one audit interval.
	operatorBurstFactor = 4
	maxOperatorInFlight = 4

	// Readers share one budget, apart from the operators', and one network prefix gets a part of it.
	readerRate, readerBurst = 64, 512
	prefixRate, prefixBurst = 16, 128
	maxReaderInFlight       = 4
	maxPrefixCount          = 1024
)

// maxReferralCount bounds the referrals that a server sends, and those that it follows for one
// operator, in one audit interval.
const maxReferralCount = 8

var errRateLimited = errors.New("too many challenges; retry in a few seconds")

// budget limits the rate and the concurrency of one party's challenges.
type budget struct {
	limiter *rate.Limiter
	// singleSampleCount is the number of an operator's requests in flight that have one sample. inFlightCount excludes them.
	inFlightCount, singleSampleCount int
}

type limits struct {
	mutex         sync.Mutex
	operatorRate  rate.Limit
	operatorBurst int
	// Witness queries have their own budget, since the audited servers can raise their rate.
	operators, witnessQueries map[int]*budget
	readers                   budget
	prefixes                  *simplelru.LRU[string, *rate.Limiter]
	referralRate              rate.Limit
	referrals                 map[int]*rate.Limiter
}

func newLimits(policy membership.Policy) *limits {
	prefixes, err := simplelru.NewLRU[string, *rate.Limiter](maxPrefixCount, nil)
	if err != nil {
		panic(err)
	}
	burst := operatorBurstFactor * max(policy.RecoverySampleCount, 8*challenge.MaxSampleCount)
	return &limits{
		operatorRate: rate.Limit(float64(burst) / policy.AuditInterval.Seconds()), operatorBurst: burst, operators: map[int]*budget{}, witnessQueries: map[int]*budget{},
		readers: budget{limiter: rate.NewLimiter(readerRate, readerBurst)}, prefixes: prefixes,
		referralRate: rate.Every(policy.AuditInterval / maxReferralCount), referrals: map[int]*rate.Limiter{},
	}
}

// admitOperator charges one challenge to an operator. The caller calls release after answering.
func (l *limits) admitOperator(operator, sampleCount int) (release func(), err error) {
	return l.chargeOperator(l.operators, operator, sampleCount)
}

// admitWitnessQuery is [limits.admitOperator] for a witness query.
func (l *limits) admitWitnessQuery(operator, positionCount int) (release func(), err error) {
	return l.chargeOperator(l.witnessQueries, operator, positionCount)
}

func (l *limits) chargeOperator(budgets map[int]*budget, operator, sampleCount int) (release func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if budgets[operator] == nil {
		budgets[operator] = &budget{limiter: rate.NewLimiter(l.operatorRate, l.operatorBurst)}
	}
	b := budgets[operator]
	if sampleCount == 1 {
		// A trial does not wait for answers, so a slow disk has many of its challenges in flight. Refusing one counts as outsourcing.
		return l.charge(b.limiter, &b.singleSampleCount, audit.MaxTrialChallengeCount+maxOperatorInFlight, sampleCount)
	}
	return l.charge(b.limiter, &b.inFlightCount, maxOperatorInFlight, sampleCount)
}

// admitReferral charges one referral to an operator.
func (l *limits) admitReferral(operator int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.referrals[operator] == nil {
		l.referrals[operator] = rate.NewLimiter(l.referralRate, maxReferralCount)
	}
	return l.referrals[operator].Allow()
}

// admitReader is [limits.admitOperator] for a reader at remoteAddress (host:port).
func (l *limits) admitReader(remoteAddress string, sampleCount int) (release func(), err error) {
	prefix := ""
	if address, err := netip.ParseAddrPort(remoteAddress); err == nil {
		prefix = membership.PrefixOf(address.Addr())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limiter, found := l.prefixes.Get(prefix)
	if !found {
		limiter = rate.NewLimiter(prefixRate, prefixBurst)
		l.prefixes.Add(prefix, limiter)
	}
	if !limiter.AllowN(time.Now(), 1+sampleCount) {
		return nil, errRateLimited
	}
	return l.charge(l.readers.limiter, &l.readers.inFlightCount, maxReaderInFlight, sampleCount)
}

func (l *limits) charge(limiter *rate.Limiter, inFlightCount *int, maxInFlight, sampleCount int) (release func(), err error) {
	if *inFlightCount >= maxInFlight || !limiter.AllowN(time.Now(), 1+sampleCount) {
		return nil, errRateLimited
	}
	*inFlightCount++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		*inFlightCount--
	}, nil
}
