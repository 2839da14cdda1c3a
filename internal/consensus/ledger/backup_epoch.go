package ledger

// ReadBackupEpoch returns the last epoch that the backup file at path claims to have. It verifies nothing.
func ReadBackupEpoch(path string) (uint64, error) {
	reader, err := openBackup(path)
	if err != nil {
		return 0, err
	}
	return reader.getLast().Chain.Latest.Header.Epoch, reader.file.Close()
}
