package report

import "time"

// UsageNotice labels every form of a [Usage].
const UsageNotice = "Downloads, bytes, free space and availability are the servers' own statements, and carry no proof. " +
	"Downloads and bytes omit each read whose first request was lost while a second one was answered. Audited bytes follow from signed audits."

// Usage accounts for the days from From to To, in UTC. docs/manual/reports.md defines its numbers.
// A nil number is unknown. A sum omits MissingServers, and stops at math.MaxInt64.
type Usage struct {
	Archive string `json:"archive"`
	From    string `json:"from"`
	To      string `json:"to"`
	Notice  string `json:"notice"`
	// CountedSince is the first day for which a server has counts, or empty. The downloads of earlier days are unknown.
	CountedSince string `json:"counted_since,omitempty"`
	// DownloadCount and ByteCount total Days.
	DownloadCount *int64 `json:"download_count"`
	ByteCount     *int64 `json:"byte_count"`
	// DataSets has the totals, most downloads first. Days is ordered by day and data set. Both omit rows without reads.
	DataSets  []DataSetUsage  `json:"data_sets"`
	Days      []DataSetUsage  `json:"days"`
	Operators []OperatorUsage `json:"operators"`
	// MissingServers did not answer for some of the days, have lost some, gave an invalid answer, or were not asked.
	MissingServers []MissingServer `json:"missing_servers"`
	// CreatedAt is the time of the audited bytes and the free space.
	CreatedAt time.Time `json:"created_at"`
}

// DataSetUsage counts the reads of one data set.
type DataSetUsage struct {
	// Day is empty in a total.
	Day string `json:"day,omitempty"`
	// DataSet is its directory, "." for the archive's root, or empty for the files in no data set.
	DataSet       string `json:"data_set"`
	DownloadCount int64  `json:"download_count"`
	ByteCount     int64  `json:"byte_count"`
}

// OperatorUsage is one operator's contribution.
type OperatorUsage struct {
	Operator string `json:"operator"`
	// AnsweredCount of its ServerCount active servers have stated every day. Its sums are lower bounds if MissingServers has any server of it.
	ServerCount   int `json:"server_count"`
	AnsweredCount int `json:"answered_count"`
	// CountedSince is the day from which each server that answered has counts, if that is after From.
	CountedSince  string `json:"counted_since,omitempty"`
	AuditedBytes  int64  `json:"audited_bytes"`
	FreeBytes     *int64 `json:"free_bytes"`
	DownloadCount *int64 `json:"download_count"`
	ServedBytes   *int64 `json:"served_bytes"`
	// Availability is the part of ObservedSeconds in which its servers were verified, from 0 to 1. ObservedSeconds is their sum.
	Availability    *float64 `json:"availability"`
	ObservedSeconds int64    `json:"observed_seconds"`
}
