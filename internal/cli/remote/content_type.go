package remote

import (
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
)

// checkContentCoding refuses a compressed response unless name has an extension of that format.
// The archive records no coding, so readers would take the compressed bytes for the file.
func checkContentCoding(name string, header http.Header) error {
	for coding := range strings.SplitSeq(strings.ToLower(strings.Join(header.Values("Content-Encoding"), ",")), ",") {
		coding = strings.TrimPrefix(strings.TrimSpace(coding), "x-")
		if extensions := listCodingExtensions(coding); extensions != nil && !hasExtension(name, extensions...) {
			return fmt.Errorf("the response has Content-Encoding=%q, but the name does not end with %s; pass --allow-type-mismatch to save the compressed bytes", coding, extensions[0])
		}
	}
	return nil
}

// listCodingExtensions returns nil for a value that is no compression, such as "aws-chunked" or a misplaced "utf-8".
func listCodingExtensions(coding string) []string {
	switch coding {
	case "gzip":
		return []string{".gz", ".tgz", ".bgz", ".gzip", ".svgz"}
	case "br":
		return []string{".br"}
	case "zstd":
		return []string{".zst", ".zstd", ".tzst"}
	case "deflate":
		return []string{".zz"}
	case "compress":
		return []string{".z"}
	case "bzip2":
		return []string{".bz2", ".tbz2"}
	case "xz":
		return []string{".xz", ".txz"}
	}
	return nil
}

// dataExtensions are those of common formats that are neither JSON nor XML. Many others are one of those, so an unknown extension passes.
var dataExtensions = strings.Fields(`.csv .tsv .tab .dat .bin .nc .nc4 .cdf .h5 .hdf .hdf4 .hdf5 .he5 .h5ad .grb .grb2 .grib .grib2 .bufr .fits .fit .fts .root
	.parquet .orc .arrow .feather .avro .npy .npz .mat .rds .rdata .pkl .pt .safetensors .sqlite .db .gpkg .shp .dbf .las .laz .sav .dta .xls .pdf
	.tif .tiff .png .jpg .jpeg .jp2 .gif .dcm .nii .mrc .wav .flac .mp3 .mp4 .mkv .bam .bai .cram .sam .vcf .bcf .bed .fa .fasta .fq .fastq .sra
	.zip .tar .tgz .7z .rar .iso`)

// checkPage refuses what may be a sign-in or error page: JSON or XML under the name of another format, and HTML unless
// name is that of an HTML file and no redirect from requested led to a page with another name.
func checkPage(name string, requested *url.URL, answer *http.Response) error {
	const advice = "it may be a sign-in or error page; pass --allow-type-mismatch to save it"
	mediaType, _, _ := strings.Cut(strings.ToLower(answer.Header.Get("Content-Type")), ";")
	if mediaType = strings.TrimSpace(mediaType); mediaType != "text/html" && mediaType != "application/xhtml+xml" {
		isDocument := hasExtension(mediaType, "/json", "+json", "/xml", "+xml")
		// A server may label a compressed file with the type of its contents.
		if hasExtension(name, ".gz", ".bgz", ".bz2", ".xz", ".zst") {
			name = strings.TrimSuffix(name, path.Ext(name))
		}
		if isDocument && hasExtension(name, dataExtensions...) {
			return fmt.Errorf("the response has Content-Type=%q, but the name is that of a %s file: %s", mediaType, path.Ext(name), advice)
		}
		return nil
	}
	if getStem(answer.Request.URL.Path) != getStem(requested.Path) {
		return fmt.Errorf("the URL redirects to another page with Content-Type=%q: %s", mediaType, advice)
	}
	if !hasExtension(name, ".html", ".htm", ".xhtml", ".shtml", ".html.gz") {
		return fmt.Errorf("the response has Content-Type=%q, but the name does not end with .html: %s", mediaType, advice)
	}
	return nil
}

// getStem returns the last segment of urlPath without its extension.
func getStem(urlPath string) string {
	base := path.Base("/" + urlPath)
	return strings.TrimSuffix(base, path.Ext(base))
}

func hasExtension(name string, extensions ...string) bool {
	return slices.ContainsFunc(extensions, func(extension string) bool { return strings.HasSuffix(strings.ToLower(name), extension) })
}
