package testnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// FounderName is the server that begins the archive under [Topology.FromInit].
const FounderName = "server-000"

// getArchiveFile returns the archive file that server reads. The founder keeps the one that init
// wrote, which names no other server.
func (s State) getArchiveFile(server Server) string {
	if s.Topology.FromInit && server.Name == FounderName {
		return filepath.Join(filepath.Dir(server.KeyFile), "archive.json")
	}
	return s.ArchiveFile
}

// listAdmissions returns the admissions that give members its operators and servers, in their order.
func listAdmissions(members *membership.Membership) []membership.Admission {
	admissions := make([]membership.Admission, len(members.Operators))
	for index, operator := range members.Operators {
		admissions[index] = membership.Admission{
			Key: operator.Key, Name: operator.Name, Prefix: operator.Prefix, CapacityBytes: operator.CapacityBytes, ServerQuota: operator.ServerQuota,
		}
	}
	for _, server := range members.Servers {
		admission := &admissions[server.OperatorIndex]
		added := membership.NewServer{Key: server.Key, Name: server.Name, Region: server.Region, LinkMbit: server.LinkMbit}
		if server.OperatorIndex == 0 {
			// init gives the founder its operator's capacity. Equal values keep the servers' shares equal.
			added.CapacityBytes = admission.CapacityBytes
		}
		admission.Servers = append(admission.Servers, added)
	}
	return admissions
}

// foundArchive returns the genesis that the network starts from. For a grown archive that is the
// founder's part of planned, and the founder's host runs `mirrormesh init` to create it.
func foundArchive(state *State, planned membership.Genesis) (membership.Genesis, error) {
	if !state.Topology.FromInit {
		return planned, nil
	}
	members := planned.Members
	if !members.HasFormat(membership.LatestFormat) {
		return planned, fmt.Errorf("format=%d conflicts with --from-init: init creates format=%d", state.Topology.Format, membership.LatestFormat)
	}
	admission := listAdmissions(members)[0]
	admission.Servers = admission.Servers[:1]
	founding := membership.Founding{
		Admins: members.Admins, AdminThreshold: members.AdminThreshold, Operators: []membership.Admission{admission},
		Regions: members.Regions,
	}
	founding.Publishers = append(founding.Publishers, members.Publishers[0].Key)
	genesis, err := membership.NewGenesis(planned.Name, planned.Policy, founding)
	if err != nil || state.Servers[0].Remote {
		return genesis, err
	}
	return genesis, runInit(state, genesis)
}

// runInit creates the founder's directory. It requires expected as the result, since the other
// hosts of the network derive that genesis from the plan.
func runInit(state *State, expected membership.Genesis) error {
	founder, admission := state.Servers[0], listAdmissions(expected.Members)[0]
	inputDirectory := filepath.Join(filepath.Dir(state.ArchiveFile), "init")
	policyFile := filepath.Join(inputDirectory, "policy.json")
	err := errors.Join(os.Mkdir(inputDirectory, 0o700), writePrivateFile(policyFile, textfile.EncodeJSON(expected.Policy)))
	for fileName, keyName := range map[string]string{"operator.key": "operator/" + founder.Operator, "server.key": founder.Name, "publisher.key": "publisher"} {
		err = errors.Join(err, writePrivateFile(filepath.Join(inputDirectory, fileName), state.Topology.DeriveKey(keyName).EncodePEM()))
	}
	if err != nil {
		return err
	}
	arguments := []string{
		"init", filepath.Dir(founder.KeyFile), "--name", expected.Name, "--keys", inputDirectory, "--policy", policyFile,
		"--admin", expected.Members.Admins[0].String(), "--operator", admission.Name, "--prefix", admission.Prefix,
		"--capacity", strconv.FormatInt(admission.CapacityBytes, 10), "--server-quota", strconv.Itoa(admission.ServerQuota),
		"--server-name", founder.Name, "--url", founder.PublicURL,
	}
	if server := admission.Servers[0]; server.Region != "" {
		arguments = append(arguments, "--regions", strings.Join(expected.Members.Regions, ","), "--region", server.Region, "--link-mbit", strconv.Itoa(server.LinkMbit))
	}
	command := exec.Command(filepath.Join(state.BinaryDirectory, ProductBinaryName), arguments...)
	command.Env = append(os.Environ(), "MIRRORMESH_TEST_FIRST_REVISION=0")
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("mirrormesh init: %w: %s", err, output)
	}
	archive, err := trustfile.Load(state.getArchiveFile(founder))
	if err == nil && archive.ArchiveID != expected.ArchiveID() {
		return fmt.Errorf("mirrormesh init created archive_id=%s, expected the planned %s", archive.ArchiveID, expected.ArchiveID())
	}
	return err
}
