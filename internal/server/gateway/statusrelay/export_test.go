package statusrelay

var WriteError = writeRelayError
