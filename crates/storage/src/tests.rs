use std::os::unix::fs::symlink;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;

use super::*;

fn strings(texts: &[&str]) -> Vec<String> {
    texts.iter().map(|text| text.to_string()).collect()
}

#[test]
fn braces_expand_as_in_a_shell() {
    assert_eq!(
        expand_braces("in{9..10}/{a,b{1,2}}").unwrap(),
        ["in9/a", "in9/b1", "in9/b2", "in10/a", "in10/b1", "in10/b2"]
    );
    assert_eq!(expand_braces("{10..08}{x}{").unwrap(), ["10{x}{", "09{x}{", "08{x}{"]);
    assert!(expand_braces("{0..18446744073709551615}").is_err());
    assert!(expand_braces(&"{a,b}".repeat(30)).is_err());
    assert!(expand_braces(&format!("{{0..99999}}{}", "a".repeat(1000))).is_err());
}

#[test]
fn endpoints_pair_up_with_buckets() {
    let endpoints = |text| StorageOptions { s3_endpoints: strings(&[text]), ..Default::default() }.endpoints();
    let found = endpoints("in{0..59}=http://host{0..59}:9000, {a,b}=http://both,https://rest").unwrap();
    assert_eq!(["in59", "b", "*"].map(|bucket| &found[bucket]), ["http://host59:9000", "http://both", "https://rest"]);
    assert!(endpoints("in{0..2}=http://host{0..1}").is_err());
    assert!(!endpoints("in=http://me:hunter2@host").unwrap_err().to_string().contains("hunter2"));
}

#[test]
fn only_folders_and_buckets_are_locations() {
    let shown = |text| show_location(&parse_location(text).unwrap());
    assert_eq!(shown("s3://in/a/../../b c?#%41/"), "s3://in/b c?#%41");
    assert_eq!(shown("file:///a/b%20c/../d%20e"), "/a/d e");
    assert_eq!(shown("x/./y"), std::env::current_dir().unwrap().join("x/y").display().to_string());
    for text in [
        "",
        "http://169.254.169.254/?hunter2",
        "s3://me:hunter2@in/a",
        "s3://host:80/a",
        "s3://host#/a",
        "file://host/a",
    ] {
        assert!(!parse_location(text).unwrap_err().to_string().contains("hunter2"));
    }
}

#[tokio::test]
async fn nothing_leads_out_of_the_allowed_prefixes() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name).display().to_string();
    for name in ["in", "in/deep", "in-not", "out"] {
        std::fs::create_dir(at(name)).unwrap();
    }
    std::fs::write(at("in-not/secret"), "secret").unwrap();
    for (link, target) in [("in/deep/file", "in-not/secret"), ("out/folder", "in-not"), ("out/broken", "in-not/new")] {
        symlink(at(target), at(link)).unwrap();
    }
    let (allow_read, allow_write) = (vec![at("in"), "s3://in{0..1}/scans".into()], vec![at("out")]);
    let stores = Stores::new(&StorageOptions { allow_read, allow_write, ..Default::default() }).unwrap();
    let open = |text: &str, access| stores.open(&parse_location(text).unwrap(), access);

    for text in [&at("in/deep"), &at("out/new/table"), "s3://in1/scans/a"] {
        assert!(open(text, Access::Read).is_ok(), "{text}");
    }
    let local = ["in-not", "in/../in-not", "in/deep/file", "out/folder/new/table", "out/broken", ""].map(at);
    for text in local.iter().map(String::as_str).chain(["s3://in2/scans", "s3://in0/scans2", "s3://in0/scans/../a"]) {
        assert!(matches!(open(text, Access::Read), Err(Error::Forbidden(..))), "{text}");
    }
    assert!(open(&at("in"), Access::Write).is_err() && open(&at("in-not"), Access::Internal).is_ok());
    assert!(stores.open(&format!("file://{}/..%2Fin-not", at("in")).parse().unwrap(), Access::Read).is_err());

    // Links that are found only below an allowed location.
    let (store, path) = open(&at("in"), Access::Read).unwrap();
    assert!(store.list(Some(&path)).try_collect::<Vec<_>>().await.is_err());
    assert!(store.get(&path.join("deep").join("file")).await.is_err());
    let (store, path) = open(&at("out"), Access::Write).unwrap();
    assert!(store.put(&path.clone().join("folder").join("new"), "".into()).await.is_err());
    assert!(store.delete(&path.join("folder").join("secret")).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn each_slot_has_one_winner() {
    let folder = tempfile::tempdir().unwrap();
    let url = parse_location(&folder.path().join("new/log").display().to_string()).unwrap();
    let (store, path) = Stores::new(&StorageOptions::default()).unwrap().open(&url, Access::Internal).unwrap();
    let files = NumberedFiles::new(store, path);
    assert_eq!((files.list().await.unwrap(), files.get(0).await.unwrap()), (vec![], None));

    for number in 0..12 {
        let won = futures::future::try_join_all((0..8).map(|writer| files.create(number, vec![writer].into())))
            .await
            .unwrap();
        let held = files.get(number).await.unwrap().unwrap();
        assert_eq!(won, (0..8).map(|writer| writer == held[0]).collect::<Vec<_>>());
        assert!(files.create(number, held).await.unwrap());
    }
    files.delete(0).await.unwrap();
    files.delete(0).await.unwrap();
    assert_eq!(files.list().await.unwrap(), (1..12).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_server_says_in_a_refusal_is_not_repeated() {
    use std::io::{Read, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let s3_endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
    std::thread::spawn(move || {
        for mut connection in listener.incoming().flatten() {
            assert!(connection.read(&mut [0; 8192]).unwrap() > 0);
            let body =
                "<Error><Code>SignatureDoesNotMatch</Code><Request>x-amz-security-token:hunter2</Request></Error>";
            let head = format!("HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: {}", body.len());
            write!(connection, "{head}\r\n\r\n{body}").unwrap();
        }
    });
    let stores = Stores::new(&StorageOptions { s3_endpoints, ..Default::default() }).unwrap();
    let (store, path) = stores.open(&parse_location("s3://in/a").unwrap(), Access::Read).unwrap();
    let error = store.get(&path).await.unwrap_err();
    assert!(!is_transient(&error) && format!("{error}").contains("SignatureDoesNotMatch"), "{error}");
    assert!(!format!("{error} {error:?}").contains("hunter2"));
}

#[test]
fn versions_may_differ_in_their_inodes_alone() {
    assert!(crate::agree_but_for_inodes("1/state", "2/state"));
    assert!(!crate::agree_but_for_inodes("1/state", "1/other"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_changes_after_its_check_does_not_lead_out() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    for (name, text) in [("out/own", "harmless"), ("closed", "secret")] {
        std::fs::create_dir_all(at(name)).unwrap();
        std::fs::write(at(name).join("file"), text).unwrap();
    }
    let options = StorageOptions { allow_write: vec![at("out").display().to_string()], ..Default::default() };
    let url = parse_location(&at("out").display().to_string()).unwrap();
    let (store, out) = Stores::new(&options).unwrap().open(&url, Access::Write).unwrap();
    let (file, new) = (out.clone().join("link").join("file"), out.join("link").join("new"));
    let point_at = |target| symlink(at(target), at("next")).and_then(|()| std::fs::rename(at("next"), at("out/link")));
    point_at("out/own").unwrap();
    let runtime = tokio::runtime::Handle::current();
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            let using = scope.spawn(|| {
                for round in 0..3000 {
                    let read = runtime.block_on(async { store.get(&file).await?.bytes().await });
                    assert!(read.ok().is_none_or(|text| text == "harmless"));
                    if round % 10 == 0 {
                        let _ = runtime.block_on(store.put(&new, "".into()));
                    }
                }
            });
            while !using.is_finished() {
                point_at("closed").and_then(|()| point_at("out/own")).unwrap();
            }
        })
    });
    store.put(&new, "written".into()).await.unwrap();
    assert_eq!(store.get(&new).await.unwrap().bytes().await.unwrap(), "written");
    assert_eq!(std::fs::read_dir(at("closed")).unwrap().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_changes_lets_nothing_outside_be_listed_deleted_or_made() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    for name in ["out/own", "closed"] {
        std::fs::create_dir_all(at(name)).unwrap();
    }
    for (name, text) in [("out/own/file", ""), ("closed/file", "secret"), ("closed/secret", "secret")] {
        std::fs::write(at(name), text).unwrap();
    }
    symlink(at("out/link/file"), at("out/own/alias")).unwrap();
    let options = StorageOptions { allow_write: vec![at("out").display().to_string()], ..Default::default() };
    let url = parse_location(&at("out/link").display().to_string()).unwrap();
    let point_at = |target| symlink(at(target), at("next")).and_then(|()| std::fs::rename(at("next"), at("out/link")));
    point_at("out/own").unwrap();
    let (store, link) = Stores::new(&options).unwrap().open(&url, Access::Write).unwrap();
    let runtime = tokio::runtime::Handle::current();
    let uses = async {
        for round in 0..1500 {
            let listed = store.list(Some(&link)).try_collect::<Vec<_>>().await;
            assert!(!format!("{listed:?}").contains("secret"), "{listed:?}");
            assert!(listed.iter().flatten().all(|file| file.size == 0), "{listed:?}");
            let _ = store.delete(&link.clone().join("secret")).await;
            if round % 10 == 0 {
                let _ = store.put(&link.clone().join("new").join("file"), "".into()).await;
                let _ = std::fs::remove_dir_all(at("out/own/new"));
            }
        }
    };
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            let using = scope.spawn(|| runtime.block_on(uses));
            while !using.is_finished() {
                point_at("closed").and_then(|()| point_at("out/own")).unwrap();
            }
        })
    });
    assert!(at("closed/secret").exists() && !at("closed/new").exists());

    // A link that stays inside is followed.
    assert_eq!(store.list(Some(&link)).try_collect::<Vec<_>>().await.unwrap().len(), 2);
    let alias = link.join("alias");
    store.delete(&alias).await.unwrap();
    assert!(at("out/own/file").exists());
    assert!(matches!(store.delete(&alias).await, Err(object_store::Error::NotFound { .. })));
}

#[test]
fn a_put_below_a_pipe_does_not_wait_for_its_writer() {
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let url = parse_location(&pipe.join("file").display().to_string()).unwrap();
    for allow_write in [vec![], vec![folder.path().display().to_string()]] {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let put = runtime.block_on(async {
            let stores = Stores::new(&StorageOptions { allow_write, ..Default::default() }).unwrap();
            let (store, path) = stores.open(&url, Access::Write).unwrap();
            tokio::time::timeout(std::time::Duration::from_secs(60), store.put(&path, "".into())).await
        });
        runtime.shutdown_background();
        assert!(put.unwrap().is_err());
    }
}
