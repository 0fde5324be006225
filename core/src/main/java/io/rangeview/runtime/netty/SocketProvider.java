package io.rangeview.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** One of Netty's socket implementations. A channel works only on a loop of the same implementation. */
public record SocketProvider(
        IoHandlerFactory ioHandlerFactory,
        ChannelFactory<ServerChannel> serverChannelFactory,
        ChannelFactory<Channel> clientChannelFactory) {

    /** Returns native epoll where it is available, otherwise NIO. */
    public static SocketProvider selectFastest() {
        if (Epoll.isAvailable()) {
            return new SocketProvider(
                    EpollIoHandler.newFactory(), EpollServerSocketChannel::new, EpollSocketChannel::new);
        }
        return createPortable();
    }

    public static SocketProvider createPortable() {
        return new SocketProvider(NioIoHandler.newFactory(), NioServerSocketChannel::new, NioSocketChannel::new);
    }
}
