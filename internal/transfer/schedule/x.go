package schedule

import (
	"os"
	"strconv"
)

func X(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

var XRTT = X("RTT", 0)
var XNOCORR = X("NOCORR", 0)
var XNODOWN = X("NODOWN", 0)
var XBUDGET = X("BUDGET", 0)
var XDEV = X("DEV", 4)
var XPERSRV = X("PERSRV", 0)
var XBURST = X("BURST", 8)
var XMINREAD = X("MINREAD", 8)
var XORACLE = X("ORACLE", 0)
var XMINCOPY = X("MINCOPY", 1)
var XNOCONG = X("NOCONG", 0)
var XOVERDUE = X("OVERDUE", 1000)
var XMOVE = X("MOVE", 1.5)
var Oracle func(object [32]byte, piece int64, url string) bool
var XOPEN = X("OPEN", 0)
var XNOFAULT = X("NOFAULT", 0)
var XNOLOSS = X("NOLOSS", 0)
var XNOLOOKUP = X("NOLOOKUP", 0)
var XNORSTALL = X("NORSTALL", 0)
var XNOSSTALL = X("NOSSTALL", 0)
var XWAITMUL = X("WAITMUL", 1.5)
var XEND = X("END", 0)
var XYIELD = X("YIELD", 32)
var XBURSTD = X("BURSTD", 10)
var XFAST = X("FAST", 0)
var XOTHERS = X("OTHERS", 2)
var XDOUBT = X("DOUBT", 0)
var XLIFE = X("LIFE", 4)
var XSECOND = X("SECOND", 0)
var XHOT = X("HOT", 0)
var XREMOTE = X("REMOTE", 1)
var XSTALLFREE = X("STALLFREE", 0)
var XFETCH = X("FETCH", 2)
var XFSPLIT = X("FSPLIT", 0)
var XNOMAXWAIT = X("NOMAXWAIT", 0)
var XPROBE = X("PROBE", 0)
var XSTEAL = X("STEAL", 0)
var XRETRY = X("RETRY", 1000)
var XWAITF = X("WAITF", 2)
var XBOTH = X("BOTH", 0)
var XMISS = X("MISS", 4)
var XSEC2 = X("SEC2", 0)
var XPAR = X("PAR", 32)
var XBIG = X("BIG", 0)
var XTAILC = X("TAILC", 0)
var XFILLY = X("FILLY", 0)
var XAGE = X("AGE", 1000)
var XKILL = X("KILL", 0)
var XSTEALALL = X("STEALALL", 0)
var XGAIN = X("GAIN", 0)
var XMINAGE = X("MINAGE", 0)
var XSMOVE = X("SMOVE", 1.5)
var XSAME = X("SAME", 1)
var XDIV = X("DIV", 32)
var XSPACE = X("SPACE", 1000)
var XINIT = X("INIT", 0)
