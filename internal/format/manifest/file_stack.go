package manifest

import "strings"

// FileStack finds, among paths in ascending byte order, one under an earlier file. It keeps only the
// files that are a prefix of the last path. The zero value is empty.
type FileStack struct{ files []string }

// FindFileAbove returns the pushed file that is a directory above path, or "". No earlier argument is above path in byte order.
func (s *FileStack) FindFileAbove(path string) string {
	for len(s.files) > 0 && !strings.HasPrefix(path, s.files[len(s.files)-1]) {
		s.files = s.files[:len(s.files)-1]
	}
	for _, file := range s.files {
		if strings.HasPrefix(path[len(file):], "/") {
			return file
		}
	}
	return ""
}

// PushFile is [FileStack.FindFileAbove], and then adds path.
func (s *FileStack) PushFile(path string) (fileAbove string) {
	fileAbove = s.FindFileAbove(path)
	s.files = append(s.files, path)
	return fileAbove
}
