package main

import (
	"os"
	"os/signal"
	"syscall"
)

// surviveClosedLog makes a write to a closed standard error or output fail, where Go would end the
// process. Unlike signal.Ignore, it leaves the default to the programs that the process starts.
func surviveClosedLog() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
