package main

import (
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// printRoom prints nothing for a dry run without an upload.
func printRoom(output io.Writer, room *client.Room) {
	if room == nil {
		return
	}
	verdict := "Some mirrors lack room, so others must take their copies, or the files get fewer"
	switch {
	case room.IsSufficient:
		verdict = "The mirrors have room"
	case len(room.ShortServers) == 0:
		verdict = "It is unknown whether the mirrors have room"
	case len(room.UnansweredServers) == 0 && room.AvailableBytes < room.RequiredBytes:
		verdict = "The mirrors lack room"
	}
	printLine(output, "%s: all copies need %s, and %s is free", verdict, formatBytes(room.RequiredBytes), formatBytes(room.AvailableBytes))
	printSampleOf(output, room.ShortServers, len(room.ShortServers), func(server client.ServerRoom) string {
		return fmt.Sprintf("%s needs %s, and has %s", escapeText(server.Name), formatBytes(server.RequiredBytes), formatBytes(server.AvailableBytes))
	})
	printSampleOf(output, room.UnansweredServers, len(room.UnansweredServers), func(name string) string { return escapeText(name) + " did not state its free space" })
}
