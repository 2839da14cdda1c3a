package widearea

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
)

// A shared machine's queue for a server has the buffer of a link of the namespaces.
const (
	queueBytesPerMbit = 25 * 125
	minQueueBytes     = 512 << 10
	// firstQueueHandle is the handle of the first server's queue, above that of the root.
	firstQueueHandle = 0x10
)

func (m *Mesh) isShared() bool { return m.Machines[m.MachineIndex].Role == roleShared }

// limitSharedLinks replaces the root queue of the mesh's interface with one that limits what each local server
// sends from its ports to its link rate. It does not limit what a server receives, or sends on connections that it opens.
func (m *Mesh) limitSharedLinks(ctx context.Context) error {
	device, err := m.findInterface()
	if err != nil {
		return err
	}
	_, _ = runTrafficControl(ctx, "qdisc del dev "+device+" root") // It fails for the default queue.
	commands := []string{"qdisc add dev " + device + " root handle 1: htb"}
	for position, server := range m.network.State().Select(isLocal) {
		handle := firstQueueHandle + position
		firstPort, lastPort := server.Listeners.GetPortRange()
		commands = append(commands,
			fmt.Sprintf("class add dev %s parent 1: classid 1:%x htb rate %dmbit burst 128k cburst 128k quantum 60000", device, handle, server.LinkMbit),
			fmt.Sprintf("qdisc add dev %s parent 1:%x handle %[2]x: bfifo limit %d", device, handle, max(minQueueBytes, queueBytesPerMbit*server.LinkMbit)),
			fmt.Sprintf("filter add dev %s parent 1: protocol ip prio 1 u32 match ip sport %d %#x flowid 1:%x", device, firstPort, 0xffff-(lastPort-firstPort), handle))
	}
	_, err = runTrafficControl(ctx, commands...)
	return err
}

// readSharedLinkBytes returns, by server name, the bytes that have left the queues of [Mesh.limitSharedLinks].
func (m *Mesh) readSharedLinkBytes(ctx context.Context) (map[string]int64, error) {
	device, err := m.findInterface()
	if err != nil {
		return nil, err
	}
	output, err := runTrafficControl(ctx, "qdisc show dev "+device)
	var queues []struct {
		Handle string `json:"handle"`
		Bytes  int64  `json:"bytes"`
	}
	err = errors.Join(err, json.Unmarshal(output, &queues))
	sentBytes := map[string]int64{}
	for position, server := range m.network.State().Select(isLocal) {
		for _, queue := range queues {
			if queue.Handle == fmt.Sprintf("%x:", firstQueueHandle+position) {
				sentBytes[server.Name] = queue.Bytes
			}
		}
	}
	return sentBytes, err
}

func runTrafficControl(ctx context.Context, commands ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "tc", "-statistics", "-json", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("run tc: %w: %s", err, output)
	}
	return output, nil
}
