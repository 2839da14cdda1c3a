package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

func init() { registerCommand(newAuditCommand) }

// auditReport is the output of the audit command.
type auditReport struct {
	client.AuditResult
	EvidencePath string `json:"evidence_file,omitempty"`
	IsSubmitted  bool   `json:"evidence_submitted,omitempty"`
}

func newAuditCommand(global *globalOptions) *cobra.Command {
	var options client.AuditOptions
	var evidencePath string
	command := &cobra.Command{
		Use:   "audit SERVER",
		Short: "Challenge a server now; save and submit any evidence",
		Long: `Challenge a server to prove random chunks of the files that it claims, and read
one through its public URL. SERVER is an ID, a name or a URL from "servers".

A signed proof that fails is evidence: it is saved to a file and submitted, and
the mesh excludes the server. Exit code 0 is a pass, 5 no answer, 6 a failure.`,
		Example: `  mirrormesh audit mirror-1
  mirrormesh audit https://mirror.example.org --samples 700 --directory surveys/2026`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.SampleCount < 1 {
				return newUsageError("--samples=%d must be from 1 to %d", options.SampleCount, client.MaxAuditSampleCount)
			}
			if err := checkOutputFile(evidencePath); err != nil {
				return err
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				result, err := archive.Audit(command.Context(), arguments[0], options)
				if err != nil {
					return err
				}
				report := auditReport{AuditResult: result}
				var saveErr, submitErr error
				if result.Outcome == client.AuditEvidence {
					if evidencePath == "" {
						evidencePath = fmt.Sprintf("evidence-%.16s.json", result.Server.ID)
					}
					saveErr = durable.WriteOutput(evidencePath, result.EvidenceFile)
					if saveErr == nil {
						report.EvidencePath = evidencePath
					}
					submitErr = archive.SubmitEvidence(command.Context(), result.EvidenceFile)
					report.IsSubmitted = submitErr == nil
				}
				printErr := global.printResult(command, report, report.printText)
				return errors.Join(report.convertToError(), saveErr, submitErr, printErr)
			})
		},
	}
	command.Flags().IntVar(&options.SampleCount, "samples", client.DefaultAuditSampleCount, "challenge `N` chunks; 688 find a 1% loss with probability 99.9%")
	command.Flags().StringVar(&options.Directory, "directory", "", "sample only the files under `PATH`")
	command.Flags().StringVarP(&evidencePath, "output", "o", "", "write any evidence to `FILE` (default evidence-ID.json)")
	return command
}

func (r auditReport) printText(output io.Writer) {
	printLine(output, "Server\t%s of %s (%s)", escapeText(r.Server.Name), escapeText(r.Server.Operator), r.Server.ID)
	printLine(output, "State before\t%s", r.Server.State)
	printLine(output, "Outcome\t%s: %d of %d samples proven", r.Outcome, r.ProvenCount, r.SampleCount)
	if r.Outcome == client.AuditPassed && r.SampleCount == 0 {
		printLine(output, "\tIt claims none of the files that were searched, so it proved only that it holds its key.")
	}
	if r.EvidencePath != "" {
		printLine(output, "Evidence\tsaved to %s", escapeText(r.EvidencePath))
	}
	if r.IsSubmitted {
		printLine(output, "Evidence\tsubmitted; the mesh excludes the server")
	}
}

func (r auditReport) convertToError() error {
	if r.Outcome == client.AuditPassed {
		return nil
	}
	exitCode := exitVerification
	if r.Outcome == client.AuditUnanswered && r.Server.State != "excluded" {
		exitCode = exitUnavailable
	}
	return withExitCode(exitCode, fmt.Errorf("server %s did not pass: %s", r.Server.Name, r.Explanation))
}
