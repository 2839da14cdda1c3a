package main

import (
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
)

func TestDrainOfARequiredVoterNamesTheRemedyOfASoleOperator(t *testing.T) {
	err := checkDrainCanFinish(holdings.DrainStatus{IsDraining: true, IsVoteRequired: true})
	if err == nil || !strings.Contains(err.Error(), "operator standby") {
		t.Errorf("checkDrainCanFinish = %v, expected an error that names 'operator standby'", err)
	}
}
