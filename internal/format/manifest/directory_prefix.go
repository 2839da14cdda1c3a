package manifest

// FormatPrefix returns the prefix of the paths under directory, which has no trailing slash. "" is the root.
func FormatPrefix(directory string) string {
	if directory == "" {
		return ""
	}
	return directory + "/"
}
