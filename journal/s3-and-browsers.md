# S3, browsers and GDAL on the ordinary routes

**Problem.** S3 clients could download but not list, so Parquet directories and globs failed. Scripts of other origins could not see
errors or send suffix ranges. GDAL saw every directory as empty.

## One URL, two kinds of client

The bucket is `files`, so an object's URL is the file's. The two protocols conflict on directories: `HEAD /files/DIR` must be 301 for
rclone's HTTP backend and 404 for S3. A request counts as S3 if it has a listing parameter or an AWS SDK's header, such as
`Amz-Sdk-Invocation-Id`. boto3, s3fs and pyarrow pass their tests anonymously that way. The manual's rclone command ends its directory
with a slash, so that it does not depend on such a header.

- The continuation token holds the epoch and the last key. Any server can continue a listing, and it never mixes epochs.
- `LastModified` is the increasing date of [http-dates.md](http-dates.md), since clients that synchronize compare it.
- An empty listing is an absence, so it needs the same confirmation as a 404.
- Other delimiters than `/` are refused: the manifest can skip a subdirectory in one descent, but no other kind of group.

DuckDB 1.5.1 refuses to load conda-forge's `httpfs`, which is unsigned, unless `allow_unsigned_extensions` turns its signature check off. The test reads through s3fs, and `httpfs` is untested.

## GDAL's title

GDAL 3.13 against a mock at `/p/files/d%20e/`:

| Title | Listed |
|---|---|
| `Index of /d/` | No |
| `Index of /files/d e` | No: a proxy's prefix is missing |
| `Index of /p/files/d e` | Yes, but the server must know the prefix |
| `Epoch 5: /files/d%20e/` | Yes: the text after `: ` need only be part of the URL |

The title now ends in `: files`. It has a cost. GDAL opens only the names that a listing has, and `a+b` does not match `a%2Bb` in either
direction. Links keep `%2B`, the documented form. Spaces, `=`, `:` and accents match in both forms.
