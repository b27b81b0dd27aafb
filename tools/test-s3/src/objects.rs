//! Objects as plain files. `s3s-fs` does the rarer operations; the common ones are here, because its conditional
//! write is not atomic, and it hashes a whole file to answer for any part of it.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::ControlFlow;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use s3s::dto::*;
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::task::{block_in_place, spawn_blocking};

const CHUNK_BYTES: u64 = 256 << 10;

type Names = Arc<[String]>;
type Reply<T> = S3Result<S3Response<T>>;

pub struct Objects {
    root: PathBuf,
    library: s3s_fs::FileSystem,
    /// The command that makes a missing object, if any.
    maker: Vec<String>,
    /// Folders as they were last read, with the times of their last changes. Otherwise each page would cost a whole folder.
    folders: Mutex<HashMap<PathBuf, (SystemTime, Names)>>,
}

impl Objects {
    pub fn new(root: &Path, maker: Vec<String>) -> io::Result<Objects> {
        fs::create_dir_all(root)?;
        let library = s3s_fs::FileSystem::new(root).map_err(|error| io::Error::other(format!("{error:?}")))?;
        Ok(Objects { root: root.to_owned(), library, maker, folders: Mutex::default() })
    }

    fn path(&self, bucket: &str, key: &str) -> S3Result<PathBuf> {
        if !self.root.join(bucket).is_dir() {
            return Err(s3_error!(NoSuchBucket));
        }
        if key.starts_with('/') || key.split('/').any(|name| name == "..") {
            return Err(s3_error!(InvalidArgument, "the key leaves the bucket"));
        }
        Ok(self.root.join(bucket).join(key))
    }

    /// What is in a folder, in the order of keys. The names of folders end in a slash.
    fn names_in(&self, folder: &Path) -> Names {
        let Ok(status) = fs::metadata(folder) else { return Arc::default() };
        // Unpacking a backup puts a folder's time of modification back, but not this one.
        let changed = SystemTime::UNIX_EPOCH + Duration::new(status.ctime() as u64, status.ctime_nsec() as u32);
        if let Some((_, names)) = self.folders.lock().unwrap().get(folder).filter(|(time, _)| *time == changed) {
            return names.clone();
        }
        // Times are coarse, so another change soon after the last could leave it the same.
        let has_settled = changed.elapsed().is_ok_and(|age| age > Duration::from_millis(100));
        let name = |entry: fs::DirEntry| {
            let is_folder = !entry.file_type().ok()?.is_file() && entry.path().is_dir();
            Some(entry.file_name().into_string().ok()? + if is_folder { "/" } else { "" })
        };
        let mut names: Vec<String> = fs::read_dir(folder).into_iter().flatten().flatten().filter_map(name).collect();
        names.sort_unstable();
        let names: Names = names.into();
        if has_settled {
            self.folders.lock().unwrap().insert(folder.to_owned(), (changed, names.clone()));
        }
        names
    }

    /// Visits the keys under `folder`, which is empty or ends in a slash, in order from the first that is past `after`.
    fn walk(
        &self,
        bucket: &Path,
        folder: &str,
        after: &str,
        visit: &mut impl FnMut(String) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let names = self.names_in(&bucket.join(folder));
        let is_done = |key: String| *key <= *after && !(key.ends_with('/') && after.starts_with(&key));
        let first = names.partition_point(|name| is_done(format!("{folder}{name}")));
        let mut keys = names[first..].iter().map(|name| format!("{folder}{name}"));
        keys.try_for_each(|key| if key.ends_with('/') { self.walk(bucket, &key, after, visit) } else { visit(key) })
    }

    fn open(&self, bucket: &str, key: &str, if_match: Option<&ETagCondition>) -> S3Result<(File, Metadata)> {
        let path = self.path(bucket, key)?;
        if let [program, arguments @ ..] = &self.maker[..]
            && !path.exists()
        {
            block_in_place(|| Command::new(program).args(arguments).arg(&path).status()).map_err(internal)?;
        }
        let file = File::open(path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => s3_error!(NoSuchKey),
            _ => internal(error),
        })?;
        let metadata = file.metadata().map_err(internal)?;
        match if_match {
            _ if !metadata.is_file() => Err(s3_error!(NoSuchKey)),
            Some(ETagCondition::ETag(wanted)) if !e_tag(&metadata).strong_cmp(wanted) => {
                Err(s3_error!(PreconditionFailed))
            }
            _ => Ok((file, metadata)),
        }
    }
}

fn e_tag(file: &Metadata) -> ETag {
    ETag::Strong(format!("{:x}-{:x}-{:x}", file.len(), file.mtime(), file.mtime_nsec()))
}

fn modified(file: &Metadata) -> Option<Timestamp> {
    file.modified().ok().map(Timestamp::from)
}

fn internal(error: io::Error) -> S3Error {
    S3Error::internal_error(error)
}

#[async_trait]
impl S3 for Objects {
    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let GetObjectInput { bucket, key, if_match, range, .. } = request.input;
        let (file, metadata) = self.open(&bucket, &key, if_match.as_ref())?;
        let size = metadata.len();
        let wanted = range.map_or(Ok(0..size), |range| range.check(size))?;
        let (file, end) = (Arc::new(file), wanted.end);
        let chunks = stream::iter(wanted.clone().step_by(CHUNK_BYTES as usize)).then(move |start| {
            let (file, mut chunk) = (file.clone(), vec![0; CHUNK_BYTES.min(end - start) as usize]);
            let read = spawn_blocking(move || file.read_exact_at(&mut chunk, start).map(|()| Bytes::from(chunk)));
            async { read.await? }
        });
        Ok(S3Response::new(GetObjectOutput {
            body: Some(StreamingBlob::wrap(chunks)),
            content_length: Some((end - wanted.start) as i64),
            content_range: range.map(|_| format!("bytes {}-{}/{size}", wanted.start, end.saturating_sub(1))),
            e_tag: Some(e_tag(&metadata)),
            last_modified: modified(&metadata),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let (_, metadata) = self.open(&request.input.bucket, &request.input.key, request.input.if_match.as_ref())?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(metadata.len() as i64),
            e_tag: Some(e_tag(&metadata)),
            last_modified: modified(&metadata),
            ..Default::default()
        }))
    }

    /// The object is written aside and then named, by a link if it must not exist, which is atomic.
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        // This one header is all that Google Cloud Storage's dialect adds to what Reweave asks of S3.
        let is_new_to_google = request.headers.get("x-goog-if-generation-match").is_some_and(|it| it == "0");
        let PutObjectInput { bucket, key, body, if_none_match, if_match, .. } = request.input;
        if if_match.is_some() {
            return Err(s3_error!(NotImplemented));
        }
        let target = self.path(&bucket, &key)?;
        let chunks: Vec<Bytes> =
            stream::iter(body).flatten().try_collect().await.map_err(|_| s3_error!(IncompleteBody))?;
        let draft = self.root.join(format!(".draft-{:x}", fastrand::u128(..)));
        let written = block_in_place(|| {
            fs::create_dir_all(target.parent().expect("it is in a bucket"))?;
            fs::write(&draft, chunks.concat())?;
            let metadata = fs::metadata(&draft)?;
            let named = if if_none_match.is_some() || is_new_to_google {
                fs::hard_link(&draft, &target)
            } else {
                fs::rename(&draft, &target)
            };
            let _ = fs::remove_file(&draft);
            named.map(|()| metadata)
        });
        match written {
            Ok(file) => Ok(S3Response::new(PutObjectOutput { e_tag: Some(e_tag(&file)), ..Default::default() })),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Err(s3_error!(PreconditionFailed)),
            Err(error) => Err(internal(error)),
        }
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Reply<ListObjectsV2Output> {
        let input = request.input;
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let bucket = self.path(&input.bucket, "")?;
        let folder = &prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)];
        self.path(&input.bucket, folder)?;
        let after = input.continuation_token.as_deref().max(input.start_after.as_deref()).unwrap_or_default();
        let page = input.max_keys.unwrap_or(1000).clamp(1, 1000) as usize;

        // Each key with its file, or the common prefix that it falls under.
        let mut entries: Vec<(String, Option<PathBuf>)> = Vec::new();
        let mut visit = |key: String| {
            let Some(rest) = key.strip_prefix(prefix) else { return ControlFlow::Continue(()) };
            let entry = match input.delimiter.as_deref().and_then(|it| Some(rest.find(it)? + it.len())) {
                Some(length) => (key[..prefix.len() + length].to_owned(), None),
                None => (key.clone(), Some(bucket.join(&key))),
            };
            if *entry.0 > *after && entries.last() != Some(&entry) {
                entries.push(entry);
            }
            if entries.len() > page { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let _ = block_in_place(|| self.walk(&bucket, folder, after, &mut visit));
        let next_continuation_token = (entries.len() > page).then(|| entries[page - 1].0.clone());

        let (mut contents, mut prefixes) = (Vec::new(), Vec::new());
        for (key, file) in entries.into_iter().take(page) {
            match file.map(|file| file.metadata()) {
                None => prefixes.push(CommonPrefix { prefix: Some(key) }),
                Some(Err(_deleted_meanwhile)) => {}
                Some(Ok(file)) => contents.push(Object {
                    key: Some(key),
                    size: Some(file.len() as i64),
                    e_tag: Some(e_tag(&file)),
                    last_modified: modified(&file),
                    ..Default::default()
                }),
            }
        }
        Ok(S3Response::new(ListObjectsV2Output {
            key_count: Some((contents.len() + prefixes.len()) as i32),
            contents: Some(contents),
            common_prefixes: Some(prefixes),
            is_truncated: Some(next_continuation_token.is_some()),
            next_continuation_token,
            name: Some(input.bucket),
            prefix: input.prefix,
            ..Default::default()
        }))
    }

    async fn create_bucket(&self, request: S3Request<CreateBucketInput>) -> Reply<CreateBucketOutput> {
        self.library.create_bucket(request).await
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        self.library.head_bucket(request).await
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        self.library.copy_object(request).await
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Reply<DeleteObjectOutput> {
        self.library.delete_object(request).await
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Reply<DeleteObjectsOutput> {
        self.library.delete_objects(request).await
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        self.library.create_multipart_upload(request).await
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        self.library.upload_part(request).await
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        self.library.complete_multipart_upload(request).await
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        self.library.abort_multipart_upload(request).await
    }
}
