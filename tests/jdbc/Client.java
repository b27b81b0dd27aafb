import java.sql.*;
import java.util.*;

/** Does one thing with the Arrow Flight SQL JDBC driver, and prints the rows with tabs between their values. */
public class Client {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            String sql = arguments.length > 2 ? arguments[2] : null;
            switch (arguments[1]) {
                case "query" -> print(connection.createStatement().executeQuery(sql));
                case "update" -> System.out.println(connection.createStatement().executeUpdate(sql));
                case "prepared" -> {
                    PreparedStatement statement = connection.prepareStatement(sql);
                    for (int hub = 1; hub <= 2; hub++) {
                        statement.setInt(1, hub);
                        statement.setString(2, "TEST");
                        print(statement.executeQuery());
                    }
                    statement.close();
                }
                case "bind" -> {
                    try (PreparedStatement statement = connection.prepareStatement(sql)) {
                        for (int at = 3; at < arguments.length; at += 2) {
                            bind(statement, (at - 1) / 2, arguments[at], arguments[at + 1]);
                        }
                        print(statement.executeQuery());
                    }
                }
                case "offer" -> {
                    // Each of the statements is offered each value, and is followed by that value's number.
                    for (String text : sql.split(" ")) {
                        for (int at = 3; at < arguments.length; at += 2) {
                            try (PreparedStatement statement = connection.prepareStatement(text + " " + (at - 3) / 2)) {
                                bind(statement, 1, arguments[at], arguments[at + 1]);
                                statement.executeQuery();
                            } catch (SQLException | RuntimeException refused) {
                                System.err.println(text + ": " + refused);
                            }
                        }
                    }
                    // The driver leaks memory when it refuses a value, and would then fail to close.
                    System.exit(0);
                }
                case "object" -> {
                    // An open result would keep Java from exiting.
                    try (ResultSet rows = connection.createStatement().executeQuery(sql)) {
                        rows.next();
                        System.out.println(rows.getObject(1));
                    }
                }
                case "browse" -> {
                    DatabaseMetaData database = connection.getMetaData();
                    System.out.println(database.getDatabaseProductName() + "\t" + database.getIdentifierQuoteString());
                    print(database.getCatalogs());
                    print(database.getSchemas());
                    print(database.getTableTypes());
                    print(database.getTables(null, "public", "%", null), "TABLE_NAME", "TABLE_TYPE");
                    print(database.getColumns(null, null, "scans", "%_id"), "COLUMN_NAME", "TYPE_NAME");
                    print(database.getPrimaryKeys(null, null, "scans"));
                    print(database.getImportedKeys(null, null, "scans"));
                    printQuestionsThatFail(database);
                }
                case "cancel" -> cancelOnRequest(connection.createStatement(), sql);
                default -> throw new IllegalArgumentException(arguments[1]);
            }
        }
    }

    static void bind(PreparedStatement statement, int position, String className, String value) throws Exception {
        Class<?> type = Class.forName(className);
        if (type == java.math.BigDecimal.class) {
            statement.setBigDecimal(position, new java.math.BigDecimal(value));
            return;
        }
        var parse = type.getMethod("valueOf", type == String.class ? Object.class : String.class);
        statement.setObject(position, parse.invoke(null, value));
    }

    /** A BI tool may ask any of these while it connects. */
    static void printQuestionsThatFail(DatabaseMetaData database) throws Exception {
        for (var question : DatabaseMetaData.class.getMethods()) {
            if (question.getParameterCount() == 0) {
                try {
                    if (question.invoke(database) instanceof ResultSet rows) {
                        rows.close();
                    }
                } catch (java.lang.reflect.InvocationTargetException failure) {
                    if (!(failure.getCause() instanceof UnsupportedOperationException)) {
                        System.out.println(question.getName() + " failed");
                    }
                }
            }
        }
    }

    /** Cancels when a line comes on standard input, and keeps the connection until the input ends. */
    static void cancelOnRequest(Statement statement, String sql) throws Exception {
        Thread query = new Thread(() -> {
            try {
                print(statement.executeQuery(sql));
            } catch (SQLException | RuntimeException cancelled) {
                System.err.println(cancelled);
            }
        });
        query.setDaemon(true);
        query.start();
        System.in.read();
        // Until it waits for rows, the driver ignores a cancel and carries on, so no server could tell.
        while (query.isAlive() && !Arrays.toString(query.getStackTrace()).contains("DataQueue.next")) {
            Thread.sleep(1);
        }
        statement.cancel();
        System.in.readAllBytes();
    }

    static void print(ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            StringJoiner line = new StringJoiner("\t");
            for (String column : columns) {
                line.add(rows.getString(column));
            }
            for (int column = 1; columns.length == 0 && column <= rows.getMetaData().getColumnCount(); column++) {
                line.add(rows.getString(column));
            }
            System.out.println(line);
        }
        rows.close();
    }
}
