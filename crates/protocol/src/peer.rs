//! Which user of this machine is at the other end of a connection over loopback. The kernel knows, and tells anyone.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Socket, Type};
use tokio::net::TcpStream;

const SOCK_DIAG_BY_FAMILY: u16 = 20;

/// Whether the peer runs as this process's user, or as root, who could read that user's files anyway.
pub fn is_own_user(tcp: &TcpStream) -> bool {
    let (Ok(theirs), Ok(ours)) = (tcp.peer_addr(), tcp.local_addr()) else { return false };
    // Some kernels lack the module for the quick way.
    let socket = ask_kernel(theirs, ours).ok().or_else(|| search_proc(theirs, ours));
    // SAFETY: the call takes no pointers, and cannot fail.
    let me = unsafe { libc::geteuid() };
    // A socket that has been closed has no inode, and is then said to be root's.
    socket.is_some_and(|socket| socket.inode != 0 && [me, 0].contains(&socket.user))
}

#[derive(Debug, PartialEq)]
struct SocketOwner {
    user: u32,
    inode: u32,
}

/// Looks up the socket that leads `from` one address `to` another, as `man 7 sock_diag` describes.
fn ask_kernel(from: SocketAddr, to: SocketAddr) -> io::Result<SocketOwner> {
    let family = if from.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (flags, any_state, any_cookie) = (libc::NLM_F_REQUEST as u16, [0xff; 4], [0xff; 8]);
    let header = [&72_u32.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8]];
    let kind = [family as u8, libc::IPPROTO_TCP as u8, 0, 0];
    let ports = [from, to].map(|address| address.port().to_be_bytes()).concat();
    let hosts = [from, to].map(|address| [octets(address.ip()), vec![0; 12]].concat()[..16].to_vec()).concat();
    let request = [&header.concat()[..], &kind, &any_state, &ports, &hosts, &[0; 4], &any_cookie].concat();

    let mut kernel = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(libc::NETLINK_SOCK_DIAG.into()))?;
    // The answer is there once the request has been sent.
    kernel.set_nonblocking(true)?;
    kernel.send(&request)?;
    let mut answer = [0; 1024];
    let length = kernel.read(&mut answer)?;
    // If the connection is gone, the answer may be about a listener on its port.
    if length < 88 || answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() || answer[20..24] != ports[..] {
        return Err(io::ErrorKind::NotFound.into());
    }
    let number = |at: usize| u32::from_ne_bytes([answer[at], answer[at + 1], answer[at + 2], answer[at + 3]]);
    Ok(SocketOwner { user: number(80), inode: number(84) })
}

/// The same, by reading through all the machine's connections.
fn search_proc(from: SocketAddr, to: SocketAddr) -> Option<SocketOwner> {
    let search = |file: &str, convert: fn(IpAddr) -> IpAddr| {
        let spell = |address: SocketAddr| {
            let host = octets(convert(address.ip()));
            let words = host.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_ne_bytes(*word)));
            format!("{}:{:04X}", words.collect::<String>(), address.port())
        };
        let (ends, table) = (format!(" {} {} ", spell(from), spell(to)), std::fs::read_to_string(file).ok()?);
        let fields: Vec<_> = table.lines().find(|line| line.contains(&ends))?.split_whitespace().collect();
        Some(SocketOwner { user: fields.get(7)?.parse().ok()?, inode: fields.get(9)?.parse().ok()? })
    };
    // Java reaches IPv4 through sockets of IPv6.
    let as_ipv6 = |host| if let IpAddr::V4(host) = host { host.to_ipv6_mapped().into() } else { host };
    search("/proc/net/tcp", |host| host).or_else(|| search("/proc/net/tcp6", as_ipv6))
}

fn octets(host: IpAddr) -> Vec<u8> {
    match host {
        IpAddr::V4(host) => host.octets().into(),
        IpAddr::V6(host) => host.octets().into(),
    }
}

#[tokio::test]
async fn a_peer_is_known_only_while_it_holds_its_socket() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (server, from) = listener.accept().await.unwrap();
    assert!(is_own_user(&server));
    // A reading of the table may miss a line while other tests open and close connections.
    let to = server.local_addr().unwrap();
    let listed = (0..20).find_map(|_| search_proc(from, to)).unwrap();
    assert!(ask_kernel(from, to).ok().is_none_or(|told| told == listed));
    drop(client);
    assert!(!is_own_user(&server));
}
